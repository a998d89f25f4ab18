#pragma once

#include <string>
#include <string_view>

namespace wabp {

/// Returns a page that loads nothing: it holds web/common.css, web/common.js and `script`, which reads `data_json`
/// with readPageData(). Users' text belongs in `data_json` only.
std::string make_html_page(std::string_view title, std::string_view script, const std::string& data_json = "null");

}  // namespace wabp
