#include "common/wire/record_block.hpp"

#include "common/wire/codec.hpp"
#include "common/wire/column_coder.hpp"

namespace wabp {
namespace {

static_assert(kMaxBlockTickCount <= kMaxSeriesLength);

/// The first byte of a block that holds one record as a log does, without its terminal. Other blocks start with bit 0.
constexpr std::uint8_t kPlainMarker = 1;

using CheckpointList = decltype(TerminalRecord::checkpoints);

/// Returns the reference of a block's first checkpoint: `currents` with 8-bit mantissas.
Checkpoint predict_checkpoint(const PhaseCurrents& currents) {
  unsigned magnitude_bits = 0;
  for (const int mantissa : currents.mantissas) {
    magnitude_bits |= std::abs(mantissa);
  }
  const int shift = static_cast<int>(std::bit_width(magnitude_bits >> 7U));
  const auto round_value = [shift](int value) {
    return static_cast<std::int8_t>((value + (1 << shift >> 1)) >> shift);
  };
  Checkpoint checkpoint{static_cast<std::uint8_t>(kCheckpointInterval.count())};
  checkpoint.currents.exponent = static_cast<std::uint8_t>(currents.exponent + shift);
  std::ranges::transform(currents.mantissas, checkpoint.currents.mantissas.begin(), round_value);
  checkpoint.currents.error_bound = round_value(currents.error_bound);
  checkpoint.currents.charging_bound = round_value(currents.charging_bound);
  return checkpoint;
}

/// Codes the records of a block in either direction. `Record` is const for a writer.
template <class Stream, class Record>
class RecordCoder {
 public:
  explicit RecordCoder(Stream& stream) : stream_(stream), columns_(stream) {}

  /// A reader's first record has the default values, but for its terminal.
  void code_records(Column<Record> records) {
    code_flag(stream_, false);
    for_each_column([&](auto project) { columns_.code_value(project(*records[0])); });
    stream_ = code_checkpoints(stream_, *records[0], {});
    if (records.size() == 1) {
      return;
    }
    for (Record* record : records.subspan(1)) {
      columns_.assign_value(*record, *records[0]);
    }
    for_each_column([&](auto project) { columns_.code_member_changes(records, project); });
    code_checkpoint_changes(records);
  }

 private:
  static constexpr bool kIsWriter = Stream::kIsWriter;

  template <class Visitor>
  static void for_each_column(Visitor visit) {
    for_each_projection<Record>([&](auto project) {
      using Field = std::remove_cvref_t<decltype(project(std::declval<Record&>()))>;
      if constexpr (!std::is_same_v<Field, TerminalId> && !std::is_same_v<Field, CheckpointList>) {
        visit(project);
      }
    });
  }

  /// Codes each list that differs from the previous tick's, after the index of its record.
  void code_checkpoint_changes(Column<Record> records) {
    for (std::size_t previous_index = 0, index = 1; index < records.size(); previous_index = index++) {
      const CheckpointList& previous = records[previous_index]->checkpoints;
      while (kIsWriter && index < records.size() && are_equal(records[index]->checkpoints, previous)) {
        ++index;
      }
      index = code_flag(stream_, index < records.size()) ? stream_.code_bits(index, 4) : records.size();
      stream_.check_condition(index > previous_index && index <= records.size());
      index = std::clamp(index, previous_index + 1, records.size());
      for (std::size_t unchanged = previous_index + 1; previous_index > 0 && unchanged < index; ++unchanged) {
        columns_.assign_value(records[unchanged]->checkpoints, previous);
      }
      if (index < records.size()) {
        stream_ = code_checkpoints(stream_, *records[index], as_span(previous));
      }
    }
  }

  static bool are_equal(const CheckpointList& left, const CheckpointList& right) {
    return left.size() == right.size() && std::memcmp(left.data(), right.data(), left.size() * sizeof(Checkpoint)) == 0;
  }

  /// `previous` is the list of the preceding tick, and is empty for a block's first tick.
  [[gnu::noinline, gnu::flatten]] static Stream code_checkpoints(Stream stream, Record& record,
                                                                 std::span<const Checkpoint> previous) {
    ColumnCoder columns(stream);
    auto& list = record.checkpoints;
    const std::size_t count = stream.code_exp_golomb(list.size(), 2);
    stream.check_condition(count <= kMaxCheckpoints);
    if constexpr (!kIsWriter) {
      list.resize(std::min(count, kMaxCheckpoints));
    }
    // A new checkpoint moves the others to the next index.
    const bool is_shifted =
        !previous.empty() && code_flag(stream, kIsWriter && list.size() > 1 && list[1] == previous.front());
    for (std::size_t index = 0; index < list.size(); ++index) {
      const std::size_t previous_index = is_shifted ? index - 1 : index;
      const Checkpoint reference = previous_index < previous.size() ? previous[previous_index]
                                   : index > 0                      ? list[index - 1]
                                                                    : predict_checkpoint(record.currents);
      if (code_flag(stream, kIsWriter && !columns.are_equal(list[index], reference))) {
        columns.code_difference(list[index], reference);
      } else {
        columns.assign_value(list[index], reference);
      }
    }
    return stream;
  }

  Stream& stream_;
  ColumnCoder<Stream> columns_;
};

/// Inlining keeps the state of `stream` in registers.
template <class Stream, class Record>
[[gnu::noinline, gnu::flatten]] Stream code_records(Stream stream, Column<Record> records) {
  RecordCoder<Stream, Record>(stream).code_records(records);
  return stream;
}

using PlainBuffer = std::array<std::uint8_t, sizeof(TerminalId) + kMaxBlockSize - sizeof kPlainMarker>;

void encode_plain_record(const TerminalRecord& record, RecordBlock& block) {
  PlainBuffer buffer;
  Encoder encoder(buffer);
  encoder.write(record);
  block.bytes = {kPlainMarker};
  if (encoder.is_valid()) {
    block.bytes.insert(block.bytes.end(), buffer.begin() + sizeof(TerminalId), buffer.begin() + encoder.get_size());
  }
}

bool decode_plain_record(const RecordBlock& block, TerminalRecord& record) {
  PlainBuffer buffer;
  Encoder encoder(buffer);
  encoder.write(block.terminal);
  encoder.write_bytes(block.bytes.data() + sizeof kPlainMarker, block.bytes.size() - sizeof kPlainMarker);
  Decoder decoder(encoder.get_bytes());
  decoder.read(record);
  return decoder.is_valid() && decoder.is_at_end();
}

}  // namespace

std::optional<RecordBlock> encode_block(std::span<const TerminalRecord* const> records, std::size_t max_size) {
  std::array<std::uint8_t, kMaxBlockSize + kBitStreamPaddingSize> buffer;
  const BitWriter writer = code_records(BitWriter(buffer), records);
  RecordBlock block{.terminal = records.front()->terminal, .tick_count = static_cast<std::uint8_t>(records.size())};
  if (writer.get_size() <= max_size) {
    block.bytes.assign(buffer.begin(), buffer.begin() + writer.get_size());
  } else if (records.size() == 1) {
    encode_plain_record(*records.front(), block);
  } else {
    return std::nullopt;
  }
  return block;
}

RecordBlock encode_block(const TerminalRecord& record) { return *encode_block(std::array{&record}); }

bool decode_block(const RecordBlock& block, std::span<TerminalRecord* const> records) {
  if (records.empty() || records.size() > kMaxBlockTickCount || records.size() != block.tick_count ||
      block.bytes.empty()) {
    return false;
  }
  if (block.bytes.front() % 2 != 0) {
    return block.bytes.front() == kPlainMarker && records.size() == 1 && decode_plain_record(block, *records.front());
  }
  std::array<std::uint8_t, kMaxBlockSize + kBitStreamPaddingSize> buffer;
  std::fill_n(std::ranges::copy(as_span(block.bytes), buffer.begin()).out, kBitStreamPaddingSize, 0);
  static const TerminalRecord kDefaultRecord;
  *records.front() = kDefaultRecord;
  records.front()->terminal = block.terminal;
  const BitReader reader({buffer.data(), block.bytes.size() + kBitStreamPaddingSize});
  return code_records(reader, records).is_complete() &&
         std::ranges::all_of(records, [](const TerminalRecord* record) { return is_storable(*record); });
}

std::optional<TerminalRecord> decode_record(const RecordBlock& block) {
  if (block.tick_count > kMaxBlockTickCount || block.tick_offset < 0 || block.tick_offset >= block.tick_count) {
    return std::nullopt;
  }
  StaticVector<TerminalRecord, kMaxBlockTickCount> records(block.tick_count);
  StaticVector<TerminalRecord*, kMaxBlockTickCount> column;
  std::ranges::transform(records, std::back_inserter(column), [](TerminalRecord& record) { return &record; });
  return decode_block(block, as_span(column)) ? std::optional(records[block.tick_count - 1 - block.tick_offset])
                                              : std::nullopt;
}

}  // namespace wabp
