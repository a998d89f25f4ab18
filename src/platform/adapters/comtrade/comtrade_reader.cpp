#include "platform/adapters/comtrade/comtrade_reader.hpp"

#include <fmt/core.h>
#include <algorithm>
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/predicate.hpp>

#include "common/core/errors.hpp"
#include "planning/grid/input_file.hpp"
#include "platform/adapters/comtrade/comtrade_data.hpp"

namespace wabp {
namespace {

std::filesystem::path find_sibling(const std::filesystem::path& path, const std::string& extension) {
  if (boost::iequals(path.extension().string(), extension)) {
    return path;
  }
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator(path.parent_path() / ".", ignored)) {
    if (entry.path().stem() == path.stem() && boost::iequals(entry.path().extension().string(), extension)) {
      return entry.path().lexically_normal();
    }
  }
  return std::filesystem::path(path).replace_extension(extension);
}

/// Advances `reader` past the next line such as "--- file type: CFG ---" that names `type`, and returns the text
/// between the reader's position and that line.
FileSection read_to_header(FieldReader& reader, std::string_view type) {
  FileSection section = reader.get_rest();
  for (std::size_t rest_size = section.content.size(); reader.read_line();
       rest_size = reader.get_rest().content.size()) {
    std::string header(reader.get_text(0));
    std::erase_if(header, boost::is_any_of(" :"));
    if (boost::istarts_with(header, fmt::format("---filetype{}", type))) {
      section.content.remove_suffix(rest_size);
      return section;
    }
  }
  throw InputError(fmt::format(R"({}: no line from line {} on starts with "--- file type: {}")", section.file_name,
                               section.line_offset + 1, type));
}

}  // namespace

ComtradeRecord parse_combined_comtrade(const std::string& file_name, std::string_view content) {
  FieldReader reader({file_name, content});
  read_to_header(reader, "CFG");
  FieldReader configuration_reader = reader;
  read_to_header(reader, "DAT");
  return parse_comtrade_data(parse_comtrade_configuration(read_to_header(configuration_reader, "")), reader.get_rest());
}

ComtradeRecord read_comtrade(const std::filesystem::path& path) {
  if (boost::iequals(path.extension().string(), ".cff")) {
    return parse_combined_comtrade(path, read_input_file(path));
  }
  const std::filesystem::path configuration_path = find_sibling(path, ".cfg");
  const std::filesystem::path data_path = find_sibling(path, ".dat");
  const auto configuration = parse_comtrade_configuration({configuration_path, read_input_file(configuration_path)});
  return parse_comtrade_data(configuration, {data_path, read_input_file(data_path)});
}

}  // namespace wabp
