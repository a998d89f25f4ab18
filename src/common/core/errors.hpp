#pragma once

#include <stdexcept>

namespace wabp {

/// Invalid user input. The message names the file, line and value. Programs exit with status 2.
class InputError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// The input names an address, interface or directory that is not available now. A daemon exits with status 1 instead,
/// so that its service manager starts it again.
class UnavailableResourceError : public InputError {
 public:
  using InputError::InputError;
};

}  // namespace wabp
