#include "common/wire/record_block.hpp"

#include "common/wire/codec.hpp"
#include "common/wire/column_coder.hpp"

namespace wabp {
namespace {

static_assert(kMaxBlockTickCount <= kMaxColumnLength);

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

  void code_records(const Column<Record>& records) {
    columns_.code_flag(false);
    for_each_projection<Record>([&](auto project) {
      using Field = std::remove_cvref_t<decltype(project(*records[0]))>;
      if constexpr (!std::is_same_v<Field, TerminalId> && !std::is_same_v<Field, CheckpointList>) {
        columns_.code_column(project_column(records, project));
      }
    });
    code_checkpoint_list(*records[0], {});
    const auto lists = project_column(
        records, [](Record & record) -> auto& { return record.checkpoints; });
    const bool is_constant = records.size() == 1 || columns_.code_flag(kIsWriter && columns_.is_constant(lists));
    for (std::size_t index = 1; index < records.size(); ++index) {
      if (is_constant || columns_.code_flag(kIsWriter && *lists[index] == *lists[index - 1])) {
        columns_.assign_value(*lists[index], *lists[index - 1]);
      } else {
        code_checkpoint_list(*records[index], as_span(*lists[index - 1]));
      }
    }
  }

 private:
  static constexpr bool kIsWriter = Stream::kIsWriter;

  /// `previous` is the list of the preceding tick, and is empty for a block's first tick.
  void code_checkpoint_list(Record& record, std::span<const Checkpoint> previous) {
    auto& list = record.checkpoints;
    const std::size_t count = stream_.code_exp_golomb(list.size(), 2);
    stream_.check_condition(count <= kMaxCheckpoints);
    if constexpr (!kIsWriter) {
      list.resize(std::min(count, kMaxCheckpoints));
    }
    for (std::size_t index = 0; index < list.size(); ++index) {
      if (index >= previous.size()) {
        code_checkpoint(list[index], index == 0 ? predict_checkpoint(record.currents) : list[index - 1]);
      } else if (columns_.code_flag(list[index] == previous[index])) {
        columns_.assign_value(list[index], previous[index]);
      } else {
        // A new checkpoint moves the others to the next index.
        code_checkpoint(list[index], previous[index == 0 ? 0 : index - 1]);
      }
    }
  }

  /// Codes the differences of the bytes from those of `reference`, or the bytes themselves if that is shorter.
  template <class T>
  void code_checkpoint(T& checkpoint, const Checkpoint& reference) {
    if (columns_.code_flag(checkpoint == reference)) {
      columns_.assign_value(checkpoint, reference);
      return;
    }
    using Bytes = std::array<std::uint8_t, sizeof(Checkpoint)>;
    auto bytes = std::bit_cast<Bytes>(checkpoint);
    const auto reference_bytes = std::bit_cast<Bytes>(reference);
    Bytes codes{};
    std::size_t bit_count = 0;
    for (std::size_t index = 0; kIsWriter && index < bytes.size(); ++index) {
      codes[index] = encode_zigzag(static_cast<std::int8_t>(bytes[index] - reference_bytes[index]));
      bit_count += 2 * std::bit_width(codes[index] + 1U) - 1;
    }
    const bool is_raw = columns_.code_flag(bit_count >= 8 * bytes.size());
    for (std::size_t index = 0; index < bytes.size(); ++index) {
      bytes[index] = is_raw ? stream_.code_bits(bytes[index], 8)
                            : reference_bytes[index] + decode_zigzag(stream_.code_exp_golomb(codes[index], 0));
    }
    columns_.assign_value(checkpoint, std::bit_cast<Checkpoint>(bytes));
  }

  Stream& stream_;
  ColumnCoder<Stream> columns_;
};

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
  std::array<std::uint8_t, kMaxBlockSize + BitWriter::kPaddingSize> buffer;
  BitWriter writer(buffer);
  RecordCoder<BitWriter, const TerminalRecord>(writer).code_records({records.begin(), records.end()});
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
  BitReader reader(as_span(block.bytes));
  RecordCoder<BitReader, TerminalRecord>(reader).code_records({records.begin(), records.end()});
  for (TerminalRecord* record : records) {
    record->terminal = block.terminal;
    reader.check_condition(is_storable(*record));
  }
  return reader.is_complete();
}

std::optional<TerminalRecord> decode_record(const RecordBlock& block) {
  if (block.tick_count > kMaxBlockTickCount || block.tick_offset < 0 || block.tick_offset >= block.tick_count) {
    return std::nullopt;
  }
  StaticVector<TerminalRecord, kMaxBlockTickCount> records(block.tick_count);
  Column<TerminalRecord> column;
  std::ranges::transform(records, std::back_inserter(column), [](TerminalRecord& record) { return &record; });
  return decode_block(block, as_span(column)) ? std::optional(records[block.tick_count - 1 - block.tick_offset])
                                              : std::nullopt;
}

}  // namespace wabp
