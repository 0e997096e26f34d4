vantage_add_library(transaction_simulation DEPENDS vantage_transfer)
target_compile_definitions(vantage_transaction_simulation
  PUBLIC VANTAGE_CALL_STRIDE=$<IF:$<BOOL:${VANTAGE_LIBFUZZER}>,13,1>)
