//! `#[derive(Shareable)]`, which the crate `lockclock` offers.

use proc_macro::TokenStream;
use quote::quote;
use syn::{Data, DeriveInput, Error, parse_macro_input, parse_quote};

/// Lets a struct or a union lie in a region, if each of its fields may.
#[proc_macro_derive(Shareable)]
pub fn derive(input: TokenStream) -> TokenStream {
    let DeriveInput { ident, mut generics, data, .. } = parse_macro_input!(input);
    let fields = match data {
        Data::Struct(data) => data.fields,
        Data::Union(data) => data.fields.into(),
        Data::Enum(data) => {
            let reason = "a region's bytes may be no value of an enum; store an integer, and convert that";
            return Error::new(data.enum_token.span, reason).into_compile_error().into();
        }
    };
    for kind in fields.into_iter().map(|field| field.ty) {
        generics.make_where_clause().predicates.push(parse_quote!(#kind: ::lockclock::Shareable));
    }
    let (parameters, arguments, bounds) = generics.split_for_impl();
    quote! {
        #[automatically_derived]
        unsafe impl #parameters ::lockclock::Shareable for #ident #arguments #bounds {}
    }
    .into()
}
