#include "common/core/errors.hpp"
#include "operations/admin/access_control.hpp"
#include "operations/history/text_formats.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string text(data, data + size);
  wabp::check_access("0123456789abcdef", text, "");
  wabp::check_access("", "", text);
  try {
    wabp::HttpRequest request = wabp::parse_request_target(text);
    request.get_integer("limit", 1, 1, 100);
    if (request.parameters.contains("id")) {
      wabp::parse_decision_id(request.parameters["id"]);
    }
    wabp::parse_time(request.path);
  } catch (const wabp::InputError&) {
  }
  return 0;
}
