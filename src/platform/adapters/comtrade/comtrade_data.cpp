#include "platform/adapters/comtrade/comtrade_data.hpp"

#include <fmt/core.h>
#include <cmath>

#include "common/core/errors.hpp"
#include "common/wire/codec.hpp"
#include "platform/adapters/comtrade/sample_times.hpp"

namespace wabp {
namespace {

constexpr double kMissing = std::numeric_limits<double>::quiet_NaN();
/// The marker of a missing real value is the most negative float.
constexpr double kMinRealMarkerMagnitude = 3.4e38;
constexpr std::size_t kStatusBitsPerWord = 16;

double parse_ascii_value(const FieldReader& reader, std::size_t index, int revision) {
  if (reader.get_text(index).empty()) {
    return kMissing;
  }
  const double value = reader.get_number(index, "an analog value");
  return value == (revision == 1991 ? 999999 : 99999) ? kMissing : value;
}

void note_extra_samples(std::size_t extra_count, std::size_t declared_count, const FileSection& section,
                        ComtradeRecord& record) {
  if (extra_count > 0) {
    record.notes.push_back(fmt::format("{}: {} extra row(s) after the {} samples that endsamp declares are ignored",
                                       section.file_name, extra_count, declared_count));
  }
}

/// Both readers append the stored values to `record`, and return the stored timestamps.
std::vector<double> read_ascii_samples(const ComtradeConfiguration& configuration, const FileSection& section,
                                       ComtradeRecord& record) {
  const std::size_t sample_count = configuration.segments.back().end_sample;
  const std::string description = fmt::format("each of {} samples", sample_count);
  FieldReader reader(section);
  std::vector<double> timestamps;
  while (timestamps.size() < sample_count) {
    reader.require_line(description, 2 + record.analog_channels.size() + record.status_channels.size());
    timestamps.push_back(reader.get_text(1).empty() ? kMissing : reader.get_number(1, "the timestamp"));
    std::size_t index = 2;
    for (AnalogChannel& channel : record.analog_channels) {
      channel.values.push_back(parse_ascii_value(reader, index++, configuration.revision));
    }
    for (StatusChannel& channel : record.status_channels) {
      channel.values.push_back(reader.get_count(index++, "a status value", 1) == 1);
    }
    if (!reader.get_text(index).empty()) {
      reader.throw_error(index, "a value after the last channel", "the end of the line");
    }
  }
  std::size_t extra_count = 0;
  while (reader.read_line()) {
    ++extra_count;
  }
  note_extra_samples(extra_count, sample_count, section, record);
  return timestamps;
}

template <class Integer>
double read_integer_value(Decoder& decoder) {
  const auto value = decoder.read_value<Integer>();
  return value == std::numeric_limits<Integer>::min() ? kMissing : value;
}

double read_binary_value(Decoder& decoder, ComtradeEncoding encoding) {
  if (encoding == ComtradeEncoding::float32) {
    return std::bit_cast<float>(decoder.read_value<std::uint32_t>());
  }
  return encoding == ComtradeEncoding::binary ? read_integer_value<std::int16_t>(decoder)
                                              : read_integer_value<std::int32_t>(decoder);
}

/// Counts the whole rows after the declared ones, except those that are padding.
std::size_t count_extra_binary_rows(const ComtradeConfiguration& configuration, std::string_view content) {
  using namespace std::string_view_literals;
  const std::size_t value_size = configuration.encoding == ComtradeEncoding::binary ? 2 : 4;
  const std::size_t word_count =
      (configuration.record.status_channels.size() + kStatusBitsPerWord - 1) / kStatusBitsPerWord;
  const std::size_t row_size = 8 + value_size * configuration.scales.size() + 2 * word_count;
  std::size_t count = 0;
  for (std::size_t row = configuration.segments.back().end_sample; row < content.size() / row_size; ++row) {
    count += content.substr(row * row_size, row_size).find_first_not_of("\x1A\0"sv) == std::string_view::npos ? 0 : 1;
  }
  return count;
}

std::vector<double> read_binary_samples(const ComtradeConfiguration& configuration, const FileSection& section,
                                        ComtradeRecord& record) {
  const std::size_t sample_count = configuration.segments.back().end_sample;
  Decoder decoder({reinterpret_cast<const std::uint8_t*>(section.content.data()), section.content.size()});
  std::vector<double> timestamps;
  while (timestamps.size() < sample_count) {
    const auto [sample_number, timestamp] = decoder.read_value<std::array<std::uint32_t, 2>>();
    // Some recorders count from the trigger, in signed numbers.
    const auto signed_timestamp = static_cast<std::int32_t>(timestamp);
    const bool is_signed = timestamps.empty() || timestamps.front() < 0;
    const double value = is_signed ? static_cast<double>(signed_timestamp) : timestamp;
    timestamps.push_back(timestamp == std::numeric_limits<std::uint32_t>::max() ? kMissing : value);
    for (AnalogChannel& channel : record.analog_channels) {
      channel.values.push_back(read_binary_value(decoder, configuration.encoding));
    }
    unsigned word = 0;
    for (std::size_t index = 0; index < record.status_channels.size(); ++index) {
      word = index % kStatusBitsPerWord == 0 ? decoder.read_value<std::uint16_t>() : word >> 1U;
      record.status_channels[index].values.push_back((word & 1U) != 0);
    }
    if (!decoder.is_valid()) {
      throw InputError(fmt::format("{}: the data end after {} bytes, in sample {} of {}", section.file_name,
                                   section.content.size(), timestamps.size(), sample_count));
    }
  }
  note_extra_samples(count_extra_binary_rows(configuration, section.content), sample_count, section, record);
  return timestamps;
}

}  // namespace

ComtradeRecord parse_comtrade_data(const ComtradeConfiguration& configuration, const FileSection& section) {
  ComtradeRecord record = configuration.record;
  const std::vector<double> timestamps = configuration.encoding == ComtradeEncoding::ascii
                                             ? read_ascii_samples(configuration, section, record)
                                             : read_binary_samples(configuration, section, record);
  record.sample_offsets = compute_sample_offsets(configuration, timestamps, section.file_name, record.notes);
  for (std::size_t index = 0; index < configuration.scales.size(); ++index) {
    for (double& value : record.analog_channels[index].values) {
      const ChannelScale& scale = configuration.scales[index];
      value = std::abs(value) < kMinRealMarkerMagnitude ? scale.multiplier * value + scale.offset : kMissing;
    }
  }
  return record;
}

}  // namespace wabp
