#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace wabp {

/// One line of a PSS/E RAW file. Fields are numbered from 1; `name` is the field's name in the format. An empty or
/// missing field has `default_value`, and is an error without one.
struct PsseRecord {
  std::string_view file_name;
  std::size_t line = 0;
  std::vector<std::string> fields;

  [[noreturn]] void throw_error(std::string_view message) const;
  [[nodiscard]] std::string get_text(std::size_t field, std::string_view default_value = "") const;
  [[nodiscard]] double get_number(std::size_t field, std::string_view name, std::optional<double> default_value,
                                  double min_value = -1e12, double max_value = 1e12) const;
  [[nodiscard]] int get_integer(std::size_t field, std::string_view name, std::optional<int> default_value,
                                int min_value, int max_value) const;
  /// Drops the sign, which marks the metered end of a branch.
  [[nodiscard]] int get_bus_number(std::size_t field, std::string_view name,
                                   std::optional<int> default_value = std::nullopt) const;
  [[nodiscard]] bool is_in_service(std::size_t field) const { return get_integer(field, "STATUS", 1, 0, 1) == 1; }
};

/// Splits a PSS/E RAW file into sections, records and fields. All functions throw InputError.
class PsseRecordReader {
 public:
  PsseRecordReader(std::string_view source, std::string_view file_name);

  /// Returns the first record, and skips the two title lines after it.
  PsseRecord read_case_identification();

  /// Calls `read_record` with the first line of each record up to the next "0". Does nothing after a "Q".
  void read_section(std::string_view name, const std::function<void(const PsseRecord&)>& read_record);

  /// Returns the next line of the current record. An empty line stands for all defaults.
  PsseRecord read_continuation();

  /// Returns whether more than white space and comments remain.
  [[nodiscard]] bool has_data() const;

  /// Returns the number of the line that was read last.
  [[nodiscard]] std::size_t get_line_number() const { return line_; }

 private:
  std::string_view read_line();

  /// The unread part of the file.
  std::string_view source_;
  std::string_view file_name_;
  std::string_view section_name_ = "case identification";
  std::size_t line_ = 0;
  bool has_quit_ = false;
};

}  // namespace wabp
