#include "operations/admin/access_control.hpp"

#include <sodium.h>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/asio/ip/address_v4.hpp>

namespace wabp {
namespace {

std::string extract_credential(std::string_view authorization) {
  const std::string_view value = authorization.substr(authorization.find(' ') + 1);
  if (boost::istarts_with(authorization, "Bearer ")) {
    return std::string(value);
  }
  std::string decoded(value.size(), '\0');
  std::size_t size = 0;
  if (!boost::istarts_with(authorization, "Basic ") ||
      sodium_base642bin(reinterpret_cast<unsigned char*>(decoded.data()), decoded.size(), value.data(), value.size(),
                        nullptr, &size, nullptr, sodium_base64_VARIANT_ORIGINAL) != 0) {
    return "";
  }
  decoded.resize(size);
  return decoded.substr(decoded.find(':') + 1);
}

bool is_loopback_host(std::string_view host) {
  const std::string name(host.substr(0, host.find(':')));
  boost::system::error_code error;
  return boost::iequals(name, "localhost") || boost::asio::ip::make_address_v4(name, error).is_loopback();
}

}  // namespace

std::optional<HttpResponse> check_access(const std::string& token, std::string_view authorization,
                                         std::string_view host) {
  if (token.empty()) {
    return is_loopback_host(host) ? std::nullopt
                                  : std::optional(make_error_response(HttpStatus::forbidden,
                                                                      "the Host header must name a loopback address"));
  }
  const std::string credential = extract_credential(authorization);
  if (credential.size() != token.size() || sodium_memcmp(credential.data(), token.data(), token.size()) != 0) {
    return make_error_response(HttpStatus::unauthorized, "the access token is missing or wrong");
  }
  return std::nullopt;
}

}  // namespace wabp
