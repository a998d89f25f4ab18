#pragma once

#include <functional>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <string>

#include "common/core/time.hpp"

namespace wabp {

enum class HttpStatus : std::uint16_t {
  ok = 200,
  bad_request = 400,
  unauthorized = 401,
  forbidden = 403,
  not_found = 404,
  method_not_allowed = 405,
  conflict = 409,
  service_unavailable = 503
};

struct HttpRequest {
  std::string path;
  /// Query parameters. The API's values are numbers and identifiers, so they are not percent-decoded.
  std::map<std::string, std::string> parameters;
  std::string body;
  /// The client's IPv4 address in host byte order.
  std::uint32_t client_host = 0;

  /// Throws InputError if the parameter is present and not an integer from `minimum` to `maximum`.
  std::int64_t get_integer(const std::string& name, std::int64_t default_value, std::int64_t minimum,
                           std::int64_t maximum) const;
};

HttpRequest parse_request_target(std::string_view target);

struct HttpResponse {
  HttpStatus status = HttpStatus::ok;
  std::string content_type;
  std::string body;
  /// The server sends the response only after this time, and serves other requests meanwhile.
  Duration delay{};
};

HttpResponse make_json_response(const nlohmann::ordered_json& json);
HttpResponse make_error_response(HttpStatus status, const std::string& message);

struct HttpRoute {
  /// An InputError becomes status 400, and any other exception status 503.
  std::function<HttpResponse(const HttpRequest&)> handle_request;
  /// A route that may block runs on a second thread, so that a stalled disk does not delay the other routes.
  /// Equal requests that wait for that thread get one answer.
  bool may_block = false;
  std::string_view method = "GET";
  /// With `may_block`: it has a thread of its own, and does not wait for other routes that block.
  bool has_own_thread = false;
};

/// Indexed by path.
using HttpRoutes = std::map<std::string, HttpRoute>;

}  // namespace wabp
