#pragma once

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <boost/algorithm/string/replace.hpp>

#include "support/temporary_directory.hpp"

namespace wabp {

/// A copy of the tables of a grid of 25 substations, which a test changes as a user does.
class EditableGrid {
 public:
  static std::filesystem::path get_original_path() {
    return WABP_SOURCE_DIRECTORY "/tests/planning/planner/data/regional-grid";
  }

  EditableGrid() { std::filesystem::copy(get_original_path(), get_path()); }

  const std::filesystem::path& get_path() const { return directory_.get_path(); }

  /// Inserts `row` below the header, so that every other row moves.
  void insert_row(const std::string& table, const std::string& row) const {
    std::string text = directory_.read_file(table);
    directory_.write_file(table, text.insert(text.find('\n') + 1, row + "\n"));
  }

  /// Removes each row of each table that contains `text`.
  void remove_rows(const std::string& text) const {
    edit_tables(text, [&](std::string& rows) {
      for (std::size_t position = 0; (position = rows.find(text)) != std::string::npos;) {
        const std::size_t start = rows.rfind('\n', position) + 1;
        rows.erase(start, rows.find('\n', position) + 1 - start);
      }
    });
  }

  void replace_text(const std::string& text, const std::string& replacement) const {
    edit_tables(text, [&](std::string& rows) { boost::replace_all(rows, text, replacement); });
  }

  void add_line() const {
    insert_row("lines.csv", "GRO-ELO 400;Großenbrück;Saint-Éloi;;400;85;2,3;23;12;69;1;3000/1;;yes");
  }

  /// Adds a substation with two lines and two links.
  void add_substation() const {
    insert_row("substations.csv", "Neudorf;48,40;6,85;110;50;10;0");
    for (const char* neighbor : {"Bärenthal", "Füssing"}) {
      insert_row("lines.csv", fmt::format("NEU-{0};Neudorf;{0};;110;12;1,4;4,8;4;14;1;800/1;;yes", neighbor));
      insert_row("links.csv", fmt::format("OPGW {0};Neudorf;{0};fiber;0,3;155;", neighbor));
    }
  }

 private:
  void edit_tables(const std::string& required_text, const auto& edit_rows) const {
    bool is_found = false;
    for (const char* table : {"substations.csv", "lines.csv", "links.csv", "transformers.csv"}) {
      std::string rows = directory_.read_file(table);
      is_found |= rows.find(required_text) != std::string::npos;
      edit_rows(rows);
      directory_.write_file(table, rows);
    }
    EXPECT_TRUE(is_found) << required_text;
  }

  TemporaryDirectory directory_;
};

}  // namespace wabp
