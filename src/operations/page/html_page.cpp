#include "operations/page/html_page.hpp"

#include <fmt/core.h>
#include <boost/algorithm/string/replace.hpp>

namespace wabp {
namespace {

constexpr std::string_view kCommonStyle =
#include "common.css.inc"
    ;

constexpr std::string_view kCommonScript =
#include "common.js.inc"
    ;

}  // namespace

std::string make_html_page(std::string_view title, std::string_view script, const std::string& data_json) {
  // In JSON "<" occurs only inside strings. Escaping it keeps the data from closing its element.
  return fmt::format(R"(<!DOCTYPE html>
<html lang="en">
<head>
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<link rel="icon" href="data:,">
<title>{}</title>
<style>{}</style>
</head>
<body>
<noscript>This page needs JavaScript.</noscript>
<script id="page-data" type="application/json">{}</script>
<script>{}{}</script>
</body>
</html>
)",
                     title, kCommonStyle, boost::replace_all_copy(data_json, "<", "\\u003c"), kCommonScript, script);
}

}  // namespace wabp
