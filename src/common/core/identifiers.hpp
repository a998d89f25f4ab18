#pragma once

#include <cstdint>
#include <type_traits>

namespace wabp {

// An identifier is assigned once and never reused, so a node's identifiers may have gaps. Only inside a Plan, and so in
// the testbed, are they dense from 0, with the substations first; see planner/permanent_ids.hpp.
enum class NodeId : std::uint16_t {};
enum class AreaId : std::uint16_t {};
enum class BusId : std::uint32_t {};
enum class ZoneId : std::uint32_t {};
/// A CT with an orientation, and its breaker. Also identifies that breaker, except with TerminalConfig::opposite_of.
enum class TerminalId : std::uint32_t {};

/// One unbroken leader term of authority. Its parity is the holder's index in AreaConfig::masters; 0 means none.
enum class Epoch : std::uint64_t {};
enum class ConfigHash : std::uint64_t {};

template <class Enum>
constexpr std::underlying_type_t<Enum> to_underlying(Enum value) {
  return static_cast<std::underlying_type_t<Enum>>(value);
}

}  // namespace wabp
