#pragma once

#include "operations/admin/http_message.hpp"

namespace wabp {

/// Serves the live page, which fetches all of its data.
HttpRoute make_page_route();

}  // namespace wabp
