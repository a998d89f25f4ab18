#include "platform/adapters/comtrade/comtrade_writer.hpp"

#include <fmt/chrono.h>
#include <algorithm>
#include <cmath>

#include "common/core/errors.hpp"
#include "platform/files/file_writer.hpp"

namespace wabp {
namespace {

constexpr long kMaxValue = 99998;
constexpr long kMissingValue = 99999;

/// The format has no quoting, so separators become spaces.
std::string to_field(std::string text) {
  std::ranges::replace_if(
      text, [](unsigned char character) { return character == ',' || character < ' '; }, ' ');
  return text;
}

double compute_multiplier(const AnalogChannel& channel) {
  double peak = 0;
  for (const double value : channel.values) {
    peak = std::isfinite(value) ? std::max(peak, std::abs(value)) : peak;
  }
  return std::max(peak / kMaxValue, 1e-12);
}

/// Declares no rate if the samples are unevenly spaced, which makes their timestamps apply.
std::string format_rates(const std::vector<Duration>& offsets) {
  const Duration interval = offsets.size() > 1 ? offsets[1] - offsets[0] : Duration{};
  const auto is_uneven = [&](Duration first, Duration second) { return second - first != interval; };
  if (interval == Duration{} || offsets[0] != Duration{} ||
      std::ranges::adjacent_find(offsets, is_uneven) != offsets.end()) {
    return fmt::format("0\r\n0,{}", offsets.size());
  }
  return fmt::format("1\r\n{},{}", 1e3 / to_milliseconds(interval), offsets.size());
}

std::string format_time_line(std::optional<Timestamp> time) { return time ? format_comtrade_time(*time) : ","; }

std::string format_configuration(const ComtradeRecord& record, const std::vector<double>& multipliers) {
  const std::size_t analog_count = record.analog_channels.size();
  const std::size_t status_count = record.status_channels.size();
  std::string text = fmt::format("{},{},1999\r\n{},{}A,{}D\r\n", to_field(record.station_name),
                                 to_field(record.device_name), analog_count + status_count, analog_count, status_count);
  for (std::size_t index = 0; index < analog_count; ++index) {
    const AnalogChannel& channel = record.analog_channels[index];
    text += fmt::format("{},{},,,{},{},0,{},{},{},1,1,P\r\n", index + 1, to_field(channel.name), to_field(channel.unit),
                        multipliers[index], channel.skew / 1us, -kMaxValue, kMaxValue);
  }
  for (std::size_t index = 0; index < status_count; ++index) {
    text += fmt::format("{},{},,,0\r\n", index + 1, to_field(record.status_channels[index].name));
  }
  return text + fmt::format("{}\r\n{}\r\n{}\r\n{}\r\nASCII\r\n1\r\n", record.frequency_hz,
                            format_rates(record.sample_offsets), format_time_line(record.start_time),
                            format_time_line(record.trigger_time));
}

std::string format_samples(const ComtradeRecord& record, const std::vector<double>& multipliers) {
  std::string text;
  for (std::size_t sample = 0; sample < record.sample_offsets.size(); ++sample) {
    text += fmt::format("{},{}", sample + 1, record.sample_offsets[sample] / 1us);
    for (std::size_t index = 0; index < multipliers.size(); ++index) {
      const double value = record.analog_channels[index].values[sample];
      text += fmt::format(",{}", std::isfinite(value) ? std::lround(value / multipliers[index]) : kMissingValue);
    }
    for (const StatusChannel& channel : record.status_channels) {
      text += channel.values[sample] ? ",1" : ",0";
    }
    text += "\r\n";
  }
  return text;
}

}  // namespace

std::string format_comtrade_time(Timestamp time) {
  const auto second = std::chrono::floor<std::chrono::seconds>(time);
  return fmt::format("{:%d/%m/%Y,%H:%M:%S}.{:06}", fmt::gmtime(second.time_since_epoch().count()),
                     (time - second) / 1us);
}

void write_comtrade(const std::filesystem::path& stem, const ComtradeRecord& record) {
  std::vector<double> multipliers(record.analog_channels.size());
  std::ranges::transform(record.analog_channels, multipliers.begin(), compute_multiplier);
  try {
    write_file_atomically(stem.string() + ".cfg", format_configuration(record, multipliers));
    write_file_atomically(stem.string() + ".dat", format_samples(record, multipliers));
  } catch (const std::system_error& error) {
    throw InputError(error.what());
  }
}

}  // namespace wabp
