#pragma once

#include <gmock/gmock.h>

#include "common/core/errors.hpp"

namespace wabp {

/// Matches a function that throws an InputError whose message contains `text`.
inline auto throws_input_error(const std::string& text) {
  return testing::ThrowsMessage<InputError>(testing::HasSubstr(text));
}

}  // namespace wabp
