vantage_add_library(stream DEPENDS vantage_base vantage_membership vantage_wire)
# GCC 12 reports a read that cannot happen wherever SentFrames, a Boost small_vector, is moved.
target_compile_options(vantage_stream PUBLIC $<$<CXX_COMPILER_ID:GNU>:-Wno-stringop-overread>)
