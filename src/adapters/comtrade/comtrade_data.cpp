#include "adapters/comtrade/comtrade_data.hpp"

#include <fmt/core.h>
#include <cmath>

#include "core/errors.hpp"
#include "wire/codec.hpp"

namespace wabp {
namespace {

constexpr double kMissing = std::numeric_limits<double>::quiet_NaN();
/// About three years.
constexpr double kMaxRecordLengthS = 1e8;
constexpr std::size_t kStatusBitsPerWord = 16;

double parse_ascii_value(const FieldReader& reader, std::size_t index, int revision) {
  if (reader.get_text(index).empty()) {
    return kMissing;
  }
  const double value = reader.get_number(index, "an analog value");
  return (revision == 1991 && value == 999999) || (revision == 1999 && value == 99999) ? kMissing : value;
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

std::vector<double> read_binary_samples(const ComtradeConfiguration& configuration, const FileSection& section,
                                        ComtradeRecord& record) {
  const std::size_t sample_count = configuration.segments.back().end_sample;
  Decoder decoder({reinterpret_cast<const std::uint8_t*>(section.content.data()), section.content.size()});
  std::vector<double> timestamps;
  while (timestamps.size() < sample_count) {
    const auto [sample_number, timestamp] = decoder.read_value<std::array<std::uint32_t, 2>>();
    timestamps.push_back(timestamp == std::numeric_limits<std::uint32_t>::max() ? kMissing : timestamp);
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
  return timestamps;
}

std::vector<Duration> compute_sample_offsets(const ComtradeConfiguration& configuration,
                                             const std::vector<double>& timestamps, const std::string& file_name) {
  std::vector<Duration> offsets;
  double previous_s = 0;
  for (const RateSegment& segment : configuration.segments) {
    while (offsets.size() < segment.end_sample) {
      double offset_s = timestamps[offsets.size()] * configuration.timestamp_unit_s;
      if (segment.rate > 0) {
        offset_s = offsets.empty() ? 0 : previous_s + 1 / segment.rate;
      }
      if (std::isnan(offset_s) || offset_s < previous_s || offset_s > kMaxRecordLengthS) {
        throw InputError(fmt::format("{}: sample {} has the time {} s; expected {} to {} s", file_name,
                                     offsets.size() + 1, offset_s, previous_s, kMaxRecordLengthS));
      }
      offsets.push_back(from_milliseconds(1e3 * offset_s));
      previous_s = offset_s;
    }
  }
  return offsets;
}

}  // namespace

ComtradeRecord parse_comtrade_data(const ComtradeConfiguration& configuration, const FileSection& section) {
  ComtradeRecord record = configuration.record;
  const std::vector<double> timestamps = configuration.encoding == ComtradeEncoding::ascii
                                             ? read_ascii_samples(configuration, section, record)
                                             : read_binary_samples(configuration, section, record);
  record.sample_offsets = compute_sample_offsets(configuration, timestamps, section.file_name);
  for (std::size_t index = 0; index < configuration.scales.size(); ++index) {
    for (double& value : record.analog_channels[index].values) {
      value = configuration.scales[index].multiplier * value + configuration.scales[index].offset;
    }
  }
  return record;
}

}  // namespace wabp
