#pragma once

#include <optional>
#include <span>

#include "common/core/decision.hpp"
#include "common/wire/authority_messages.hpp"

namespace wabp {

inline constexpr std::size_t kMaxBlockTickCount = 16;
/// A command has room for kMaxRemoteTerminals - 1 blocks of this size.
inline constexpr std::size_t kMaxBlockSize = 255;
/// And for kMaxRemoteTerminals of this size.
inline constexpr std::size_t kMaxLargeZoneBlockSize = 200;

/// One terminal's records of consecutive ticks. It can be decoded and verified without any other block.
///
/// `bytes` has the first record whole, without its default values, and with phases B and C as differences from a
/// balanced set. Each field at each level of nesting then has a flag and, if it changes:
/// - a number: a flag for a counter, or else the ticks that change it and an Exp-Golomb code for each;
/// - an array: one of four predictors, and for each tick a bit width and the residuals in that width;
/// - an optional or an aggregate: the ticks with a value other than the default, and then the fields of those.
/// Checkpoints are differences from the previous one, or from the record's currents. If the first byte is 1, one record
/// follows instead in the encoding of logs, without its terminal.
struct RecordBlock {
  TerminalId terminal{};
  /// The last tick minus the tick of the message that holds the block.
  std::int8_t tick_offset = 0;
  std::uint8_t tick_count = 0;
  StaticVector<std::uint8_t, kMaxBlockSize> bytes;
  /// From the terminal's substation: one for each of TerminalConfig::remote_substations, or a command's target.
  StaticVector<VerifierTag, kMaxZoneSubstations - 1> tags;

  Tick get_last_tick(Tick message_tick) const { return message_tick + std::chrono::milliseconds{tick_offset}; }
  Tick get_first_tick(Tick message_tick) const {
    return get_last_tick(message_tick) - std::chrono::milliseconds{tick_count - 1};
  }
  /// Keeps the tag for `verifier` only.
  void select_tag(NodeId verifier) {
    const auto match = std::ranges::find(as_span(tags), verifier, &VerifierTag::verifier);
    tags = match == as_span(tags).end() ? decltype(tags){} : decltype(tags){*match};
  }
};

/// `records` are 1 to kMaxBlockTickCount records of one terminal, oldest first. Returns nullopt if several records need
/// more than `max_size` bytes. A single record takes at most as many bytes as in a log.
std::optional<RecordBlock> encode_block(std::span<const TerminalRecord* const> records,
                                        std::size_t max_size = kMaxBlockSize);
RecordBlock encode_block(const TerminalRecord& record);

/// Decodes the untrusted `block` into `records`, oldest first. Returns false if it is malformed or has another number
/// of records.
bool decode_block(const RecordBlock& block, std::span<TerminalRecord* const> records);

/// Returns the record of the message's own tick, or nullopt if `block` lacks it or is malformed.
std::optional<TerminalRecord> decode_record(const RecordBlock& block);

}  // namespace wabp
