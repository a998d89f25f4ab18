#pragma once

#include <optional>

#include "operations/admin/http_message.hpp"

namespace wabp {

/// Returns the response that rejects a request with these Authorization and Host headers, or nullopt. With a `token`,
/// the request must carry it as a bearer token or as a Basic password. Without one, its host must be a loopback name,
/// which excludes web pages that reach the server through DNS rebinding.
std::optional<HttpResponse> check_access(const std::string& token, std::string_view authorization,
                                         std::string_view host);

}  // namespace wabp
