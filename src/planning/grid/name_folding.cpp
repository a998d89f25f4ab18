#include "planning/grid/name_folding.hpp"

#include <unicode/bytestream.h>
#include <unicode/normalizer2.h>
#include <boost/algorithm/string/trim_all.hpp>
#include <stdexcept>

#include "planning/grid/sort_unique.hpp"

namespace wabp {

std::string fold_name(std::string_view name) {
  UErrorCode status = U_ZERO_ERROR;
  std::string folded;
  icu::StringByteSink<std::string> sink(&folded);
  if (const icu::Normalizer2* normalizer = icu::Normalizer2::getNFKCCasefoldInstance(status)) {
    normalizer->normalizeUTF8(0, name, sink, nullptr, status);
  }
  if (U_FAILURE(status) != 0) {
    throw std::runtime_error(std::string("Unicode case folding failed: ") + u_errorName(status));
  }
  return boost::trim_all_copy(folded);
}

std::vector<std::string> fold_names(std::vector<std::string> names) {
  std::ranges::transform(names, names.begin(), fold_name);
  std::erase(names, "");
  sort_unique(names);
  return names;
}

}  // namespace wabp
