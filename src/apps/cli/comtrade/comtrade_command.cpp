#include <fmt/chrono.h>
#include <boost/locale/encoding_utf.hpp>
#include <cmath>
#include <memory>

#include "apps/cli/command.hpp"
#include "platform/adapters/comtrade/comtrade_reader.hpp"
#include "platform/adapters/comtrade/comtrade_writer.hpp"

namespace wabp {
namespace {

/// Drops the bytes that are not UTF-8, and the control characters.
std::string to_printable(const std::string& name) {
  std::string text = boost::locale::conv::utf_to_utf<char>(name);
  std::erase_if(text, [](unsigned char character) { return character < ' '; });
  return text;
}

std::string format_trigger(const ComtradeRecord& record) {
  return record.start_time && record.trigger_time
             ? fmt::format("{:.3f} ms", to_milliseconds(*record.trigger_time - *record.start_time))
             : "an unknown time";
}

void print_record(const ComtradeRecord& record) {
  fmt::print("Station {}, device {}, {}\n", to_printable(record.station_name), to_printable(record.device_name),
             record.frequency_hz > 0 ? fmt::format("{} Hz", record.frequency_hz) : "no line frequency");
  fmt::print("{} samples over {:.3f} ms from {}; trigger at {}\n", record.sample_offsets.size(),
             record.sample_offsets.empty() ? 0 : to_milliseconds(record.sample_offsets.back()),
             record.start_time ? format_comtrade_time(*record.start_time) : "an unknown date", format_trigger(record));
  for (const std::string& note : record.notes) {
    fmt::print("Note: {}\n", note);
  }
  fmt::print("\nAnalog  Primary peak  Unit    Missing  Name\n");
  for (std::size_t number = 1; const AnalogChannel& channel : record.analog_channels) {
    double peak = 0;
    for (const double value : channel.values) {
      peak = std::fmax(peak, std::abs(value));
    }
    fmt::print("{:6}  {:12.6g}  {:6}  {:7}  {}\n", number++, peak, to_printable(channel.unit),
               std::ranges::count_if(channel.values, [](double value) { return std::isnan(value); }),
               to_printable(channel.name));
  }
  fmt::print("\nStatus  Samples at 1  Name\n");
  for (std::size_t number = 1; const StatusChannel& channel : record.status_channels) {
    fmt::print("{:6}  {:12}  {}\n", number++, std::ranges::count(channel.values, true), to_printable(channel.name));
  }
}

CommandHandler configure_comtrade(CLI::App& parser) {
  const auto file = std::make_shared<std::filesystem::path>();
  parser.add_option("FILE", *file, "A .cfg or .cff file")->required();
  return [file] {
    print_record(read_comtrade(*file));
    return ExitStatus::success;
  };
}

const CommandRegistration kComtradeCommand("comtrade", "List the channels of a COMTRADE record", configure_comtrade);

}  // namespace
}  // namespace wabp
