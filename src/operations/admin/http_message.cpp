#include "operations/admin/http_message.hpp"

#include <fmt/core.h>
#include <boost/algorithm/string/split.hpp>
#include <boost/lexical_cast/try_lexical_convert.hpp>
#include <nlohmann/json.hpp>

#include "common/core/errors.hpp"

namespace wabp {
namespace {

std::pair<std::string, std::string> split_at(std::string_view text, char separator) {
  const std::size_t index = text.find(separator);
  return {std::string(text.substr(0, index)),
          std::string(index == std::string_view::npos ? "" : text.substr(index + 1))};
}

}  // namespace

std::int64_t HttpRequest::get_integer(const std::string& name, std::int64_t default_value, std::int64_t minimum,
                                      std::int64_t maximum) const {
  const auto parameter = parameters.find(name);
  std::int64_t value = default_value;
  if (parameter != parameters.end() &&
      (!boost::conversion::try_lexical_convert(parameter->second, value) || value < minimum || value > maximum)) {
    throw InputError(
        fmt::format("{}={}: expected an integer from {} to {}", name, parameter->second, minimum, maximum));
  }
  return value;
}

HttpRequest parse_request_target(std::string_view target) {
  const auto [path, query] = split_at(target, '?');
  HttpRequest request{path};
  std::vector<std::string> assignments;
  for (const std::string& assignment :
       boost::split(assignments, query, [](char character) { return character == '&'; })) {
    request.parameters.insert(split_at(assignment, '='));
  }
  return request;
}

HttpResponse make_json_response(const nlohmann::ordered_json& json) {
  return {.content_type = "application/json",
          .body = json.dump(-1, ' ', false, nlohmann::ordered_json::error_handler_t::replace) + "\n"};
}

HttpResponse make_error_response(HttpStatus status, const std::string& message) {
  HttpResponse response = make_json_response({{"error", message}});
  response.status = status;
  return response;
}

}  // namespace wabp
