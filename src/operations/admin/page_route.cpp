#include "operations/admin/page_route.hpp"

#include "operations/page/html_page.hpp"

namespace wabp {
namespace {

constexpr const char* kMapScript =
#include "grid_map.js.inc"
    ;
constexpr const char* kScript =
#include "monitor.js.inc"
    ;

}  // namespace

HttpRoute make_page_route() {
  const HttpResponse page{.content_type = "text/html; charset=utf-8",
                          .body = make_html_page("wabp", std::string(kMapScript) + kScript, "null")};
  return {[page](const HttpRequest&) { return HttpResponse(page); }};
}

}  // namespace wabp
