#include "platform/adapters/comtrade/comtrade_configuration.hpp"

#include <fmt/core.h>
#include <boost/algorithm/string/case_conv.hpp>
#include <cstdio>

namespace wabp {
namespace {

constexpr std::size_t kMaxRecordChannelCount = 10'000;
constexpr std::size_t kMaxSampleCount = 100'000'000;
constexpr std::size_t kMaxRateCount = 100'000;

std::string get_lower_case(const FieldReader& reader, std::size_t index) {
  return boost::to_lower_copy(std::string(reader.get_text(index)));
}

/// Recorders also write the years of drafts and of IEC 60255-24, such as 1997 and 2001.
int parse_revision(const FieldReader& reader) {
  const std::size_t year = reader.get_text(2).empty() ? 1991 : reader.get_count(2, "rev_year", 9999);
  if (year <= 1991) {
    return 1991;
  }
  return year < 2013 ? 1999 : 2013;
}

void read_analog_channel(FieldReader& reader, ComtradeConfiguration& configuration) {
  reader.require_line("an analog channel", 10);
  const std::string side = get_lower_case(reader, 12);
  double ratio = 1;
  if (side == "s") {
    ratio = reader.get_number(10, "primary", 1e-9) / reader.get_number(11, "secondary", 1e-9);
  } else if (!side.empty() && side != "p") {
    reader.throw_error(12, "PS", "P or S");
  }
  const double offset = reader.get_text(6).empty() ? 0 : reader.get_number(6, "b");
  const double skew_us = reader.get_text(7).empty() ? 0 : reader.get_number(7, "skew", -1e6, 1e6);
  configuration.scales.push_back({ratio * reader.get_number(5, "a"), ratio * offset});
  configuration.record.analog_channels.push_back(
      {std::string(reader.get_text(1)), std::string(reader.get_text(4)), {}, from_milliseconds(skew_us / 1e3)});
}

void read_channels(FieldReader& reader, ComtradeConfiguration& configuration) {
  reader.require_line("the channel counts", 3);
  const std::size_t analog_count = reader.get_count(1, "the analog channel count", kMaxRecordChannelCount, 'A');
  const std::size_t status_count = reader.get_count(2, "the status channel count", kMaxRecordChannelCount, 'D');
  if (reader.get_count(0, "the channel count", 2 * kMaxRecordChannelCount) != analog_count + status_count) {
    reader.throw_error(0, "the channel count", fmt::format("{} + {}", analog_count, status_count));
  }
  for (std::size_t index = 0; index < analog_count; ++index) {
    read_analog_channel(reader, configuration);
  }
  for (std::size_t index = 0; index < status_count; ++index) {
    reader.require_line("a status channel", 3);
    configuration.record.status_channels.push_back({std::string(reader.get_text(1))});
  }
}

/// Returns 0 if the line is empty, so that the next two are the number of rates and a rate.
double read_line_frequency(FieldReader& reader) {
  if (const FieldReader next = reader.peek_line(); next.follows_empty_line() && !next.peek_line().get_text(1).empty()) {
    return 0;
  }
  reader.require_line("the line frequency", 1);
  return reader.get_number(0, "lf", 0, 1e6);
}

std::vector<RateSegment> read_rate_segments(FieldReader& reader) {
  reader.require_line("the number of sample rates", 1);
  const std::size_t rate_count = reader.get_count(0, "nrates", kMaxRateCount);
  std::vector<RateSegment> segments;
  do {
    reader.require_line("a sample rate", 2);
    const std::size_t end_sample = reader.get_count(1, "endsamp", kMaxSampleCount);
    if (!segments.empty() && end_sample < segments.back().end_sample) {
      reader.throw_error(1, "endsamp", fmt::format("at least {}", segments.back().end_sample));
    }
    segments.push_back({rate_count == 0 ? 0 : reader.get_number(0, "samp", 0, 1e9), end_sample});
  } while (segments.size() < rate_count);
  return segments;
}

std::chrono::sys_days parse_date(const FieldReader& reader, int revision) {
  unsigned day = 0;
  unsigned month = 0;
  int year = 0;
  char extra = 0;
  const int field_count =
      std::sscanf(std::string(reader.get_text(0)).c_str(), "%2u/%2u/%4d%c", &day, &month, &year, &extra);
  if (revision == 1991) {
    std::swap(day, month);
  }
  if (year >= 0 && year < 100) {
    year += year < 70 ? 2000 : 1900;
  }
  const std::chrono::year_month_day date{std::chrono::year(year), std::chrono::month(month), std::chrono::day(day)};
  if (field_count != 3 || !date.ok() || year < 1900 || year > 2150) {
    reader.throw_error(0, "the date", revision == 1991 ? "mm/dd/yy" : "dd/mm/yyyy");
  }
  return date;
}

std::optional<Timestamp> read_time(FieldReader& reader, int revision) {
  reader.require_line("a date and time", 2);
  if (reader.get_text(0).find_first_not_of("0/ ") == std::string_view::npos) {
    return std::nullopt;
  }
  unsigned hour = 0;
  unsigned minute = 0;
  double second = 0;
  char extra = 0;
  const int field_count =
      std::sscanf(std::string(reader.get_text(1)).c_str(), "%2u :%2u :%lf%c", &hour, &minute, &second, &extra);
  if (field_count == 3 && hour < 24 && minute < 60 && second >= 0 && second < 61) {
    return parse_date(reader, revision) + hour * 1h + minute * 1min + from_milliseconds(1e3 * second);
  }
  reader.throw_error(1, "the time", "hh:mm:ss.ssssss");
}

/// The timestamps of the samples have the resolution of the time on the reader's line.
double get_timestamp_resolution_s(const FieldReader& reader, int revision) {
  const std::string_view time = reader.get_text(1);
  const std::size_t point = time.find('.');
  return revision == 2013 && point != std::string_view::npos && time.size() - point > 7 ? 1e-9 : 1e-6;
}

std::optional<ComtradeEncoding> parse_encoding(const FieldReader& reader) {
  return parse_enum<ComtradeEncoding>(get_lower_case(reader, 0));
}

/// Either line may be empty. The data file type follows them.
void read_times(FieldReader& reader, ComtradeConfiguration& configuration) {
  const FieldReader first = reader.peek_line();
  const bool is_start_empty =
      first.follows_empty_line() && (parse_encoding(first) || parse_encoding(first.peek_line()));
  if (!is_start_empty) {
    configuration.record.start_time = read_time(reader, configuration.revision);
    configuration.timestamp_unit_s = get_timestamp_resolution_s(reader, configuration.revision);
  }
  if (const FieldReader next = reader.peek_line(); !next.follows_empty_line() || !parse_encoding(next)) {
    configuration.record.trigger_time = read_time(reader, configuration.revision);
  }
}

}  // namespace

ComtradeConfiguration parse_comtrade_configuration(const FileSection& section) {
  FieldReader reader(section);
  reader.require_line("the station and device names", 2);
  ComtradeConfiguration configuration{{std::string(reader.get_text(0)), std::string(reader.get_text(1))},
                                      parse_revision(reader)};
  read_channels(reader, configuration);
  configuration.record.frequency_hz = read_line_frequency(reader);
  configuration.segments = read_rate_segments(reader);
  read_times(reader, configuration);

  reader.require_line("the data file type", 1);
  const std::optional<ComtradeEncoding> encoding = parse_encoding(reader);
  if (!encoding) {
    reader.throw_error(0, "ft", "ASCII, BINARY, BINARY32 or FLOAT32");
  }
  configuration.encoding = *encoding;
  // A line with two fields is the time code that follows an empty timemult.
  if (reader.read_line() && (!reader.follows_empty_line() || reader.get_text(1).empty())) {
    configuration.timestamp_unit_s *= reader.get_number(0, "timemult", 0, 1e9);
  }
  return configuration;
}

}  // namespace wabp
