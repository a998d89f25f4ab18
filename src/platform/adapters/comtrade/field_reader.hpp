#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace wabp {

/// A file, or one section of a .cff file.
struct FileSection {
  std::string file_name;
  std::string_view content;
  /// The number of lines of the file before `content`.
  std::size_t line_offset = 0;
};

/// Reads the lines of comma-separated fields of a COMTRADE text, which has no quoting. Skips empty lines and the
/// padding at the end. Every failure is an InputError that names the file, the line and the value.
class FieldReader {
 public:
  explicit FieldReader(FileSection section);

  /// Returns false at the end of the text.
  bool read_line();
  /// Reads a line of at least `field_count` fields, which `description` names.
  void require_line(std::string_view description, std::size_t field_count);

  /// Returns a copy that has read the next line. At the end of the text, its fields are empty.
  FieldReader peek_line() const;
  /// Returns whether read_line() skipped a line without values, which may be that of an optional field.
  bool follows_empty_line() const { return follows_empty_line_; }

  const FileSection& get_rest() const { return rest_; }
  /// Returns the field without surrounding spaces, or "" if the line has fewer fields.
  std::string_view get_text(std::size_t index) const { return index < fields_.size() ? fields_[index] : ""; }
  double get_number(std::size_t index, std::string_view name, double minimum = -kMaxMagnitude,
                    double maximum = kMaxMagnitude) const;
  /// The field may end in the letter `suffix`, in either case.
  std::size_t get_count(std::size_t index, std::string_view name, std::size_t maximum, char suffix = '\0') const;

  [[noreturn]] void throw_error(std::size_t index, std::string_view name, std::string_view expected) const;

 private:
  static constexpr double kMaxMagnitude = 1e39;

  /// The unread text, after the current line.
  FileSection rest_;
  std::string_view line_;
  std::vector<std::string_view> fields_;
  bool follows_empty_line_ = false;
};

}  // namespace wabp
