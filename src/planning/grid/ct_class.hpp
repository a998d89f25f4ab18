#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace wabp {

/// What a CT's accuracy class guarantees. Only a protection core is specified to be linear above its rated current.
enum class CtPurpose : std::uint8_t {
  /// The text says that the class is not known.
  unknown,
  protection,
  measuring,
  /// The text lists cores of both kinds.
  ambiguous,
  /// The text is no designation.
  invalid
};

/// Classifies a designation of IEC 61869-2 or IEEE C57.13, such as "30 VA cl. 5P20", "C800" or "0,2S FS5".
CtPurpose classify_ct_class(std::string_view designation);

/// Returns why no zone may be armed with a CT of class `designation`, as a predicate of it; nullopt if one may.
std::optional<std::string> find_ct_class_error(std::string_view designation);

}  // namespace wabp
