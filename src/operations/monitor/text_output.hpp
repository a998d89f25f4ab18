#pragma once

#include "operations/history/decision_record.hpp"

// Terminal and CSV forms of the JSON documents.

namespace wabp {

/// Formats an array of objects as aligned columns. Without `keys` it shows every key.
std::string format_table(const OrderedJson& rows, std::vector<std::string> keys = {});

/// Formats the result of make_areas_json(). Lists at most `row_limit` zones and substations for each area.
std::string format_areas(const OrderedJson& document, std::size_t row_limit);

/// Formats the result of explain_fault().
std::string format_explanation(const OrderedJson& explanation);

/// Formats the `gaps` of describe_completeness(); empty if there is none.
std::string format_gaps(const OrderedJson& gaps);

/// Formats the values of `row` as one line. Text that a spreadsheet would evaluate gets a leading apostrophe.
std::string format_csv_row(const OrderedJson& row);

std::vector<std::string> get_keys(const OrderedJson& object);

}  // namespace wabp
