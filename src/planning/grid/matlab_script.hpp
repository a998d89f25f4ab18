#pragma once

#include <map>
#include <string>
#include <string_view>

#include "planning/grid/matlab_matrix.hpp"

namespace wabp {

struct MatlabWorkspace {
  /// The single output of the file's function, such as "mpc".
  std::string output_name = "mpc";
  /// A field of a struct is stored under its full name, such as "mpc.bus".
  std::map<std::string, MatlabMatrix> variables;
};

/// Evaluates the subset of MATLAB that MATPOWER case files use: assignments to variables and submatrices, arithmetic,
/// elementary functions and MATPOWER's column constants. Any other statement could change the data, so it is an
/// InputError and is never skipped.
MatlabWorkspace evaluate_matlab_script(std::string_view source, const std::string& file_name);

}  // namespace wabp
